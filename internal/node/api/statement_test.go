package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/api/apitest"
)

func TestStatementRefusesBadInput(t *testing.T) {
	url := apitest.StartForTest(t, 1).Nodes[0].URL
	for path, expectedStatus := range map[string]int{
		"0/transfers": 200, "0/transfers?after=99-0&limit=1000&follow=false": 200, "4294967296/transfers": 404, "-1/transfers": 400, "x/transfers": 400,
		"0/transfers?limit=0": 400, "0/transfers?limit=1001": 400, "0/transfers?follow=maybe": 400, "0/transfers?from=1": 400, "0/transfers?min_height=x": 400,
		"0/transfers?after=0-0": 400, "0/transfers?after=5": 400, "0/transfers?after=1--1": 400, "0/transfers?after=1-0-": 400, "0/transfers?after=18446744073709551615-0": 400,
	} {
		response, err := http.Get(url + "/v1/accounts/" + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, path)
		require.Equal(t, "application/json", response.Header.Get("Content-Type"), path)
	}
}
