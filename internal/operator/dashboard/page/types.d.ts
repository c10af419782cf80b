// The server's JSON documents, for the JSDoc annotations. The Go types of the same names describe
// the fields. Go encodes an empty list as null.

declare const uPlot: any;

interface Overview {
  directory: string;
  genesis_hash: string;
  poll_interval_ms: number;
  polled_at_unix_ms: number;
  error?: string;
  accepted_height: number | null;
  is_height_stale: boolean;
  advice: string[] | null;
  roster_size: number;
  proposer: string;
  pending_transfers: number;
  nodes: NodeSummary[] | null;
  outliers: OutlierGroup[] | null;
  samples: Sample[] | null;
  events: EventSummary[] | null;
  conflict_ids: string[] | null;
}

interface NodeSummary { name: string; site: string; host: string; release: string; health: string; lag_ms: number; lag_blocks: number; partitioned?: boolean }
interface OutlierGroup { health: string; reason: string; nodes: string[]; hosts: string[]; sites: string[] }
interface EventSummary { unix_ms: number; action: string; node_count: number }

type SeriesKey = "accepted_per_second" | "rejected_per_second" | "p50_ms" | "p99_ms";
type Sample = Record<SeriesKey, number | null> & { unix_ms: number; is_p50_capped?: boolean; is_p99_capped?: boolean };

interface NodeStatus extends Omit<NodeSummary, "lag_blocks"> {
  reason: string;
  pid: number;
  api_url: string;
  data_directory: string;
  cuts?: number[];
  link_faults?: unknown[];
  detail?: {
    accepted_height: number;
    member: boolean;
    voting: boolean;
    archive: boolean;
    roster_size: number;
    live_count: number;
    proposer: string;
    backup: string;
    collectors?: string[];
    bottleneck?: string;
    demotions?: { name: string; fault: string; height: number }[];
    history_from_height: number;
    snapshot_height: number;
    sync?: { phase: string; lag_blocks: number; blocks_per_second: number; eta_ms: number };
    pending_transfers: number;
    pooled_transfers: number;
    warnings?: string[];
    started_at_unix_ms: number;
    cpu_seconds: number;
    memory_bytes: number;
    disk_bytes: number;
    counters?: Record<string, number>;
  };
}

interface TransferResult { status: string; height?: number; reason?: string; message?: string }
interface TransferOutcome extends TransferResult { id: string; from: number; to: number; amount: string; nonce: string; reference?: string; public_key?: string; account?: number }
interface NodeAnswer extends TransferResult { node: string; site: string }

interface Labels { names: Record<number, string>; amounts: Record<string, string> }

interface TransferReport {
  labels: Labels;
  account: number;
  nonce: string;
  subject: TransferOutcome | null;
  winner: TransferOutcome | null;
  block: { id: string; proposer: string; proposer_id: string; transfer_count: number } | null;
  answers: NodeAnswer[];
  has_disagreement: boolean;
  is_unavailable: boolean;
}

interface StatementTransfer extends TransferOutcome { kind?: "open_account" | "set_key"; height: number; time_unix_ms?: number }

interface AccountReport {
  account: { index: number; balance: string; next_nonce: string };
  page: { transfers: StatementTransfer[]; next_cursor: string; has_more: boolean; from_height: number; through_height: number; accepted_height: number } | null;
  page_error?: string;
  is_chain_replaced: boolean;
  labels: Labels;
}
