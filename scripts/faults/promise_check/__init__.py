"""A black-box check of the documented promises. It uses only the HTTP API and the CLI, and trusts neither the audit nor the Go SDK.

Recording: schedule injects faults while clients send the workload through transport, into a record.
Checking: evidence replays the record's chain, the check_* modules compare the record with each promise,
and mutations shows that each check can fail.
"""
