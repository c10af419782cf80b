package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// location is where a node can be created. A one-machine network has one in each site.
type location struct {
	host, site string
	// memoryBytes is that of the host, or 0 if it is unknown.
	memoryBytes uint64
}

// surveyHosts describes every host, and returns the locations that can run release and the
// reason why each other host cannot. It updates current with the sites of hosts that answer for the
// first time, and with the settings that another operator's directory has changed.
func surveyHosts(ctx context.Context, network *apply.Executor, current *spec.State, release string) ([]location, map[string]error) {
	descriptions, failures := access.DescribeCurrentHosts(ctx, network.GroupAllHosts(current))
	return listLocations(current, descriptions, failures, release), failures
}

// surveyFirstHosts is surveyHosts for a new network. It fails if no host is usable, or if one has missed the deletion of the
// network that origin, which may be nil, continues. The new one would take that host's nodes and their chain for its own.
func surveyFirstHosts(ctx context.Context, network *apply.Executor, current *spec.State, origin *spec.Origin) ([]location, map[string]error, error) {
	descriptions, failures := access.DescribeCurrentHosts(ctx, network.GroupAllHosts(current))
	for _, record := range current.Hosts {
		if origin != nil && descriptions[record.Address].GenesisHash == origin.Genesis.Hash {
			return nil, nil, fmt.Errorf("host %s still holds the network of the backup: leave it out of the hosts file, "+
				"or stop its agent and validators and delete its genesis and nodes directories", record.Address)
		} else if _, hasAnswered := descriptions[record.Address]; origin != nil && !hasAnswered {
			return nil, nil, fmt.Errorf("host %s cannot be checked, and may still run validators of the backup's chain: %w. "+
				"Start its agent or, if no validator runs there again, leave it out of the hosts file", record.Address, failures[record.Address])
		}
	}
	if locations := listLocations(current, descriptions, failures, current.Settings.FirstRelease); len(locations) > 0 {
		first, _ := host.CheckRelease(descriptions, current.Settings.FirstRelease) // listLocations has recorded the failures.
		current.Settings.FirstReleaseSHA256 = first.SHA256
		return locations, failures, nil
	}
	return nil, nil, newPlacementError("", failures)
}

// listLocations is surveyHosts for the result of access.DescribeCurrentHosts. It adds to failures.
func listLocations(current *spec.State, descriptions map[string]host.Description, failures map[string]error, release string) []location {
	common, releaseFailures := host.CheckRelease(descriptions, release)
	canRun := func(address string) bool {
		description, answered := descriptions[address]
		switch bindingErr := current.Releases.CheckHost(description, release); {
		case !answered || description.LoadOnly:
			return false
		case address != inventory.LocalHost && !description.GenesisHash.IsZero() && description.GenesisHash != current.GenesisHash:
			failures[address] = host.NewOtherNetworkError(description.GenesisHash)
		case bindingErr != nil:
			failures[address] = bindingErr
		case releaseFailures[address] != nil:
			failures[address] = releaseFailures[address]
		case common.CheckSupported() != nil:
			failures[address] = common.CheckSupported()
		}
		return failures[address] == nil
	}
	var locations []location
	if len(current.Hosts) == 0 && canRun(inventory.LocalHost) {
		locations = collections.Map(current.Settings.Sites, func(site string) location {
			return location{inventory.LocalHost, site, descriptions[inventory.LocalHost].MemoryBytes}
		})
	}
	for index := range current.Hosts {
		record := &current.Hosts[index]
		if description, answered := descriptions[record.Address]; answered {
			unnamedSite := current.Settings.Sites[index%len(current.Settings.Sites)]
			record.ID = description.ID
			record.Site, record.LoadOnly = cmp.Or(description.Site, record.Site, unnamedSite), description.LoadOnly
			if description.GenesisHash == current.GenesisHash {
				current.Settings.MergeChanges(spec.DecodeSettings(description))
			}
		}
		if canRun(record.Address) {
			locations = append(locations, location{record.Address, record.Site, descriptions[record.Address].MemoryBytes})
		}
	}
	return locations
}

// newPlacementError explains why no location is available.
func newPlacementError(site string, failures map[string]error) error {
	err := errors.New("no host can take a node")
	if site != "" {
		err = fmt.Errorf("no host in site %q can take a node", site)
	}
	return errors.Join(err, plan.JoinHostFailures(failures))
}

// placer spreads nodes evenly over hosts, and among equal hosts over sites.
type placer struct {
	locations                  []location
	countsByHost, countsBySite map[string]int
}

// newPlacer counts the nodes that occupy a host now.
func newPlacer(locations []location, entries []spec.NodeEntry) *placer {
	placer := &placer{locations: locations, countsByHost: map[string]int{}, countsBySite: map[string]int{}}
	for _, entry := range entries {
		if entry.State == inventory.Creating || entry.State == inventory.Active {
			placer.countsByHost[entry.Host]++
			placer.countsBySite[entry.Site]++
		}
	}
	return placer
}

// placeNode returns the least occupied location in site, or in any site if site is empty.
func (p *placer) placeNode(site string) (location, bool) {
	candidates := collections.Filter(p.locations, func(candidate location) bool { return site == "" || candidate.site == site })
	if len(candidates) == 0 {
		return location{}, false
	}
	chosen := slices.MinFunc(candidates, func(a, b location) int {
		return cmp.Or(p.countsByHost[a.host]-p.countsByHost[b.host], p.countsBySite[a.site]-p.countsBySite[b.site])
	})
	p.countsByHost[chosen.host]++
	p.countsBySite[chosen.site]++
	return chosen, true
}

// assignArchives marks archiveCount of entries as archive nodes, evenly over their sites.
func assignArchives(entries []spec.NodeEntry, archiveCount int) {
	countsBySite := map[string]int{}
	for perSiteLimit := 1; archiveCount > 0 && perSiteLimit <= len(entries); perSiteLimit++ {
		for index := range entries {
			if entry := &entries[index]; archiveCount > 0 && !entry.Archive && countsBySite[entry.Site] < perSiteLimit {
				entry.Archive = true
				countsBySite[entry.Site]++
				archiveCount--
			}
		}
	}
}
