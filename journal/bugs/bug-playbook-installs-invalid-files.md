# The playbook installed an invalid binary or credential

Found by a model that tested the operator's tools.

**Symptom.** With a text file as `snownet_binary`, a run without systemd replaced the binary and exited 0. With systemd, the restart would have stopped every agent.

**Cause.** Neither file was checked before it replaced the working one.

**Fix.** Both copies use Ansible's `validate`: the binary must print its version, and a temporary agent must load the credential. A valid credential of another network still passes.

**Cost.** Ansible's `remote_tmp` must allow execution.

**Test.** `deploy/test-playbook.sh`.
