// Package credential defines who may call a network's agents, peers and client API.
//
// One certificate authority signs a certificate for each holder, with the holder's name and Role. The owner is
// the operator whose credential also has the authority's key. It signs the Policy, of which every host keeps a copy.
// Certificates are valid from 1950 to 9999, so no check depends on a wall clock.
//
// Access changes only on purpose: no merge of policies and no update of a host undoes a revocation or changes
// whether the client API uses TLS, and a generation that a revoked host may know is replaced.
//
// A rotation replaces the Policy's generation in three versions. Each can talk to the one before it:
//
//	[old, new]   holders send with the old generation, and accept both
//	[new, old]   they send with the new one
//	[new]        they refuse the old one
//
// A credential file has these PEM blocks:
//
//	CERTIFICATE, PRIVATE KEY   the holder's own
//	SNOWNET CREDENTIAL V2      JSON: the signed Policy, an API token, and the owner's authorities
//
// Releases 1 to 3 wrote one file for all holders: CERTIFICATE, CERTIFICATE (the authority's), PRIVATE KEY and
// SNOWNET SECRET V1. It is a host and an operator at once, until a rotation replaces it.
package credential
