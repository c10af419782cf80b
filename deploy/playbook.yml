# Installs or upgrades the snownet agent on the hosts of the group "snownet", and registers a release.
# Validators keep running meanwhile. docs/deployment.md describes the whole setup. The variables are:
#
#   snownet_binary       the absolute path of the binary on the operator's machine (required)
#   snownet_credential   the file that `snownet init` wrote (default: .snownet/credential.pem)
#   snownet_site         the agent's --site
#   snownet_release      also registers the binary as a release of this name
#   snownet_release_key  the public file for the agent's --release-key
#   snownet_agent_flags  further flags; with --listen, also set snownet_agent_host and snownet_agent_port
#   snownet_user         an existing user that runs the agent (default: snownet, which is created)
#   snownet_prefix       installs below another directory
#   snownet_systemd      false installs without calling systemd
#
# A new binary is tried on the host first, so Ansible's remote_tmp must allow execution.
#
#   ansible-playbook -i inventory.ini deploy/playbook.yml -e snownet_binary=$PWD/snownet -e snownet_release=v2
- name: Install the snownet agent
  hosts: snownet
  become: true
  gather_facts: false
  # A later run finds the files unchanged, so the run that changed them restarts the agent even if it fails.
  force_handlers: true
  tasks:
    - name: Apply the defaults
      ansible.builtin.set_fact:
        credential_source: "{{ snownet_credential | default(lookup('env', 'PWD') ~ '/.snownet/credential.pem') }}"
        agent_user: "{{ snownet_user | default('snownet') }}"
        # A prefix installs below another directory, as for a test or an image.
        root: "{{ snownet_prefix | default('') }}"
        uses_systemd: "{{ snownet_systemd | default(true) | bool }}"

    - name: Check the variables
      ansible.builtin.assert:
        that:
          - snownet_binary is defined
          - snownet_site | default('a') | string is match('[A-Za-z0-9][A-Za-z0-9._+-]*\\Z')
        fail_msg: Set snownet_binary to the path of the binary, and snownet_site to letters, digits and . _ + -
        quiet: true

    # This runs on the operator's machine, so that a private key never leaves it.
    - name: Check the release key
      ansible.builtin.assert:
        that: lookup('file', snownet_release_key) is match('-----BEGIN PUBLIC KEY-----[^-]+-----END PUBLIC KEY-----\\Z')
        fail_msg: Set snownet_release_key to the .pub file that snownet release keygen wrote
        quiet: true
      when: snownet_release_key is defined

    - name: Create the user
      ansible.builtin.user:
        name: "{{ agent_user }}"
        system: true
        create_home: false
        shell: /usr/sbin/nologin
      when: snownet_user is not defined

    - name: Create the shared directories
      ansible.builtin.command:
        argv: [mkdir, -p, -m, "755", "{{ item }}"]
        creates: "{{ item }}"
      loop: ["{{ root }}/usr/local/bin", "{{ root }}/etc/snownet", "{{ root }}/etc/systemd/system"]

    - name: Create the agent's directory
      ansible.builtin.file:
        path: "{{ root }}/var/lib/snownet"
        state: directory
        owner: "{{ agent_user }}"
        mode: "0700"

    - name: Install the binary
      ansible.builtin.copy:
        src: "{{ snownet_binary }}"
        dest: "{{ root }}/usr/local/bin/snownet"
        mode: "0755"
        validate: "%s version"
      notify: Restart the agent

    - name: Install the credential
      ansible.builtin.copy:
        src: "{{ credential_source }}"
        dest: "{{ root }}/etc/snownet/credential.pem"
        owner: "{{ agent_user }}"
        mode: "0600"
        # An agent in a temporary directory loads the file, and exits at its timeout.
        validate: >-
          sh -c 'directory=$(mktemp -d) || exit;
          "$0" agent --dir "$directory" --credential "$1" --load-only --listen 127.0.0.1:0 --timeout 1ms;
          status=$?; rm -rf "$directory"; exit $status' {{ (root ~ '/usr/local/bin/snownet') | quote }} %s
      diff: false
      notify: Restart the agent

    - name: Install the public release key
      ansible.builtin.copy:
        src: "{{ snownet_release_key }}"
        dest: "{{ root }}/etc/snownet/release-key.pub"
        mode: "0644"
      when: snownet_release_key is defined
      notify: Restart the agent

    - name: Write the agent's flags
      ansible.builtin.copy:
        content: |
          AGENT_FLAGS={{ ('--site ' ~ snownet_site) if snownet_site is defined else '' }} {{ snownet_agent_flags | default('') }}{{ ' --release-key /etc/snownet/release-key.pub' if snownet_release_key is defined else '' }}
        dest: "{{ root }}/etc/snownet/agent.env"
        mode: "0644"
      notify: Restart the agent

    - name: Install the systemd unit
      ansible.builtin.copy:
        content: "{{ lookup('file', 'snownet-agent.service') | replace('User=snownet', 'User=' ~ agent_user) }}\n"
        dest: "{{ root }}/etc/systemd/system/snownet-agent.service"
        mode: "0644"
      notify: Restart the agent

    # This fails if the name stands for another binary on a host that holds nodes.
    - name: Register the release
      ansible.builtin.command:
        argv:
          - "{{ root }}/usr/local/bin/snownet"
          - release
          - add
          - --dir
          - "{{ root }}/var/lib/snownet"
          - --json
          - --
          - "{{ snownet_release }}"
          - "{{ root }}/usr/local/bin/snownet"
      become_user: "{{ agent_user }}"
      register: release_result
      changed_when: release_result.rc == 0 and (release_result.stdout | from_json).changed
      when: snownet_release is defined

    - name: Apply the changes
      ansible.builtin.meta: flush_handlers

    - name: Start the agent
      ansible.builtin.systemd:
        name: snownet-agent
        enabled: true
        state: started
      when: uses_systemd

    - name: Wait for the agent's port
      ansible.builtin.wait_for:
        host: "{{ snownet_agent_host | default('127.0.0.1') }}"
        port: "{{ snownet_agent_port | default(7400) }}"
        timeout: 30
      when: uses_systemd

  handlers:
    - name: Restart the agent
      ansible.builtin.systemd:
        name: snownet-agent
        state: restarted
        daemon_reload: true
      when: uses_systemd
