// Package spec stores what an operator's directory says that a network should be. It contacts no host and no node.
//
//	network.json       the nodes' names, hosts and addresses, replaced under network.lock
//	events.jsonl       the faults and membership changes that operations caused; see package events
//	reservations.json  the running operations and their nodes; see package reservation
//	genesis/           genesis.json and accounts.bin
//	account-seed       the secret from which account keys are derived
//	credential.pem     the credential for hosts
//	operator.pem       the credential of the directory's commands; the owner's has the certificate authority
//	operator.json      that, the account seed and the host list, for an attach
//
// A one-machine network also uses the directory as the root of its host.Local.
// A Directory is safe for concurrent use, and so is one directory by several processes.
package spec
