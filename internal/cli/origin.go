package cli

import (
	"fmt"
	"os"
	"os/user"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/events"
)

// buildOrigin describes this run of command for the event log and for concurrent commands.
func buildOrigin(command *cobra.Command, arguments []string) events.Origin {
	userName := fmt.Sprint("uid", os.Getuid())
	if current, err := user.Current(); err == nil {
		userName = current.Username
	}
	if invoker := os.Getenv("SUDO_USER"); invoker != "" {
		userName = invoker + " as " + userName
	}
	hostName, _ := os.Hostname() // An empty name still leaves the user's.
	words := make([]string, len(arguments))
	for index, argument := range arguments {
		if words[index] = strconv.Quote(argument); argument != "" && !strings.ContainsAny(argument, " '") && words[index] == `"`+argument+`"` {
			words[index] = argument
		}
	}
	origin := events.Origin{User: userName + "@" + hostName, Command: strings.Join(words, " ")}
	if flag := command.Flags().Lookup("seed"); flag != nil && flag.Annotations[randomSeedAnnotation] != nil {
		seed := getSeed(command)
		origin.Seed = &seed
	}
	return origin
}
