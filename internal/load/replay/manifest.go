package replay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// manifestVersion is that of new manifests. Under version 1, a row without a nonce gets its sender's next one even with KeepNonces.
const manifestVersion = 2

// manifest has everything besides the trace that determines a replay's transfers and their expected outcomes.
// It is synced before the first send, and only extendFile changes it, so every run from it signs the same bytes.
type manifest struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	// Reference is that of every row whose nonce the replay chooses.
	Reference uint64     `json:"reference,string"`
	TracePath string     `json:"trace"`
	TraceHash chain.Hash `json:"trace_sha256"`
	// KeyedTraceHash is set once a resumed run has had the trace with to_key appended, and TracePath then names that file.
	// No other trace is accepted afterwards, since its rows would conflict with the transfers that this run has signed.
	KeyedTraceHash chain.Hash `json:"keyed_trace_sha256,omitzero"`
	// RowCount is the number of the trace's rows within Options.Duration. A resumed run may have another, since no row depends on later ones.
	RowCount uint64 `json:"rows"`
	// ExtendedRowCount is the greatest such number of a resumed run.
	ExtendedRowCount uint64 `json:"extended_rows,omitempty"`

	Rate        float64 `json:"rate"`
	DoubleSpend float64 `json:"double_spend"`
	Seed        uint64  `json:"seed,string"`
	KeepNonces  bool    `json:"keep_nonces"`
	Ordered     bool    `json:"ordered"`
	FromSites   bool    `json:"from_sites"`

	// StartPosition names the chain of the following fields. It is zero if that is unknown.
	StartPosition client.Position `json:"start_position,omitzero"`
	// StartHeight is the accepted height before the replay. Balances and NextNonces are those of the
	// trace's accounts at that time, in ascending order, and GapNonces are the kept nonces below NextNonces that were unused or closed.
	StartHeight uint64              `json:"start_height"`
	Balances    []uint64            `json:"balances"`
	NextNonces  []uint64            `json:"next_nonces"`
	GapNonces   map[uint32][]uint64 `json:"gap_nonces,omitempty"`
	// PrecedingNonces has the used nonce just below an account's lowest gap. A chain can lack it and still have the account's next nonce.
	PrecedingNonces map[uint32]uint64 `json:"preceding_nonces,omitempty"`

	// hasAddedKeys means that checkInputs has set KeyedTraceHash, which extendFile must record.
	hasAddedKeys bool
}

// manifestFile guards against damage, since a changed nonce would pay a row again.
type manifestFile struct {
	Checksum chain.Hash      `json:"checksum"`
	Manifest json.RawMessage `json:"manifest"`
}

func newManifest(options Options, genesisHash chain.Hash) (*manifest, error) {
	path, pathErr := filepath.Abs(options.TracePath)
	hash, hashErr := host.HashFile(options.TracePath)
	m := &manifest{
		Version: manifestVersion, GenesisHash: genesisHash, Reference: ledgerclient.DrawRenumberedReference(), TracePath: path, TraceHash: hash,
		Rate: options.Rate, DoubleSpend: options.DoubleSpend, Seed: options.Seed,
		KeepNonces: options.KeepNonces, Ordered: options.Ordered, FromSites: options.FromSites,
	}
	if options.KeepNonces {
		m.Reference = ledgerclient.DrawReference()
	}
	return m, errors.Join(pathErr, hashErr)
}

func readManifest(path string) (*manifest, error) {
	file, err := statefile.ReadJSON[manifestFile](path)
	if err != nil {
		return nil, fmt.Errorf("--resume needs the manifest that the replay printed: %w", err)
	} else if chain.ComputeHash(file.Manifest) != file.Checksum {
		return nil, fmt.Errorf("--resume %s: the checksum differs, so the file is damaged, edited or no manifest; nothing was sent", path)
	}
	m := &manifest{}
	if err := json.Unmarshal(file.Manifest, m); err != nil {
		return nil, fmt.Errorf("--resume %s: %w", path, err)
	} else if m.Version < 1 || m.Version > manifestVersion {
		return nil, fmt.Errorf("--resume %s has format version %d, expected 1 to %d", path, m.Version, manifestVersion)
	}
	return m, nil
}

// getDefaultPath returns a path that sorts after those of earlier replays in the network's directory.
func (m *manifest) getDefaultPath(directory string) string {
	return filepath.Join(directory, spec.ManifestDirectoryName, fmt.Sprintf("%s-%d.json", time.Now().UTC().Format("20060102T150405.000Z"), m.Reference))
}

func checkManifestIsNew(path string) error {
	if statefile.Exists(path) {
		return fmt.Errorf("--manifest %s exists; nothing was sent; pass --resume %[1]s to finish its replay, or another file to pay the rows anew", path)
	}
	return nil
}

// createFile writes and syncs the file at path, which must not exist.
func (m *manifest) createFile(ctx context.Context, path string) error {
	if err := (vfs.OS{}).MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return statefile.RunDirectoryLocked(ctx, vfs.OS{}, filepath.Dir(path), func() error {
		if err := checkManifestIsNew(path); err != nil {
			return err
		}
		return m.writeFile(path)
	})
}

func (m *manifest) writeFile(path string) error {
	contents, contentsErr := json.Marshal(m)
	data, fileErr := json.Marshal(manifestFile{chain.ComputeHash(contents), contents})
	if err := errors.Join(contentsErr, fileErr); err != nil {
		return err
	}
	return statefile.Write(vfs.OS{}, path, data)
}

// countRows returns the number of the trace's rows that some run has scheduled.
func (m *manifest) countRows() uint64 { return max(m.RowCount, m.ExtendedRowCount) }

// extendFile records a longer schedule, added keys or an added Options.Ordered in m and in its file at path, so that a resume without flags finishes this run.
func (m *manifest) extendFile(ctx context.Context, path string, rowCount uint64, isOrdered bool) error {
	if rowCount <= m.countRows() && (m.Ordered || !isOrdered) && !m.hasAddedKeys {
		return nil
	}
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return statefile.RunDirectoryLocked(ctx, vfs.OS{}, filepath.Dir(path), func() error {
		stored, err := readManifest(path) // A concurrent run may have extended it.
		if err != nil {
			return err
		}
		m.ExtendedRowCount, m.Ordered = max(stored.countRows(), rowCount), stored.Ordered || isOrdered
		if !m.hasAddedKeys {
			m.TracePath, m.KeyedTraceHash = stored.TracePath, stored.KeyedTraceHash
		}
		return m.writeFile(path)
	})
}

// mergeOptions returns the options of a run that resumes m. Those that would change a transfer must be absent or equal.
func (m *manifest) mergeOptions(options Options) (Options, error) {
	newError := func(flag string, given, recorded any) error {
		return fmt.Errorf("%s %v contradicts --resume %s, whose replay had %v; leave the flag out", flag, given, options.ResumePath, recorded)
	}
	switch {
	case options.KeepNonces && !m.KeepNonces:
		return options, newError("--keep-nonces", true, false)
	case options.DoubleSpend != 0 && options.DoubleSpend != m.DoubleSpend:
		return options, newError("--double-spend", options.DoubleSpend, m.DoubleSpend)
	case options.Seed != 0 && options.Seed != m.Seed:
		return options, newError("--seed", options.Seed, m.Seed)
	}
	options.TracePath, options.Rate = cmp.Or(options.TracePath, m.TracePath), cmp.Or(options.Rate, m.Rate)
	options.KeepNonces, options.DoubleSpend, options.Seed = m.KeepNonces, m.DoubleSpend, m.Seed
	options.usesAdjacentNonces = m.Version == 1
	options.Ordered, options.FromSites = options.Ordered || m.Ordered, options.FromSites || m.FromSites
	return options, options.Validate()
}

// checkInputs returns an error unless the network and the trace are those of m.
func (m *manifest) checkInputs(options Options, genesisHash chain.Hash) error {
	if genesisHash != m.GenesisHash {
		return fmt.Errorf("--resume %s belongs to the network with genesis %.16s, and --dir has genesis %.16s", options.ResumePath, m.GenesisHash, genesisHash)
	}
	hash, err := host.HashFile(options.TracePath)
	if expected := cmp.Or(m.KeyedTraceHash, m.TraceHash); err == nil && hash != expected {
		if keylessHash, keylessErr := hashWithoutKeyColumn(options.TracePath); keylessHash != expected {
			err = cmp.Or(keylessErr, fmt.Errorf("%s has SHA-256 %s, expected %s", options.TracePath, hash, expected))
		} else {
			m.KeyedTraceHash, m.hasAddedKeys = hash, true
			m.TracePath, err = filepath.Abs(options.TracePath)
		}
	}
	if err != nil {
		return fmt.Errorf("--resume %s: %w; nothing was sent; pass an unchanged copy of its trace as the argument", options.ResumePath, err)
	}
	return nil
}

func (m *manifest) setAccounts(accounts accountset.Set, table ledgerclient.AccountTable) {
	for account := range accounts.All() {
		m.Balances, m.NextNonces = append(m.Balances, table.Balances[account]), append(m.NextNonces, table.NextNonces[account])
	}
}

// buildAccountTable reverses setAccounts.
func (m *manifest) buildAccountTable(accounts accountset.Set) ledgerclient.AccountTable {
	table, index := ledgerclient.AccountTable{Balances: make([]uint64, accounts.GetEnd()), NextNonces: make([]uint64, accounts.GetEnd())}, 0
	for account := range accounts.All() {
		table.Balances[account], table.NextNonces[account] = m.Balances[index], m.NextNonces[index]
		index++
	}
	return table
}
