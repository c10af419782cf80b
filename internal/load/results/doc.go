// Package results reads and writes the results file: what a replay sent, and what it was answered.
//
// The file is CSV with one line for each transfer of the load:
//
//	row,status,height,latency_ms,id,from,to,amount,nonce,reason,node,sent_unix_ms,answered_unix_ms,kind,group,winner_id,
//	payment_id,from_name,to_name,expected,from_opening,to_opening,held_ms,first_node,attempts,resent_unix_ms,
//	start_height,scheduled_rows,abandoned_unix_ms,nonce_source,reference,start_position
//
// The header is the format's version: columns are found by name, and those after node are optional.
// A value that does not exist, such as the height of a pending transfer, is an empty field. Readers
// must not depend on the order of the lines. Neither Reader nor Writer is safe for concurrent use.
//
// The columns whose names do not explain them are:
//
//	row                 the trace's data row, from 0; injected double-spends are numbered after the last row
//	latency_ms          the time from the scheduled send to the answer
//	nonce               the nonce that was sent, after any renumbering
//	node                the node that gave the final answer
//	kind, group         free, nonce_conflict, overdraft or retry; the number of the conflict group
//	expected            the outcome if the trace's rows ran one at a time: accepted, insufficient_funds or used_nonce
//	from_opening        the sender's balance before the replay, as to_opening is the receiver's
//	held_ms             the time for which --ordered held the row
//	first_node          the node of the first of several attempts; resent_unix_ms is the time of the last
//	start_height        the accepted height before the replay
//	scheduled_rows      the number of lines in the file of a replay that was not interrupted
//	abandoned_unix_ms   the time at which the replay stopped waiting for a pending row
//	nonce_source        trace if --keep-nonces kept the row's nonce, and otherwise replay
//	start_position      in the first line of a trace's results, the position of a chain that has start_height
package results
