# shellcheck shell=bash disable=SC2154
# Sites behind routers, on a private "internet" with the documentation prefixes. Needs hosts.sh.
# Site number S has the router 198.51.100.S. Its node N is PREFIX.(10 + N), and 2001:db8:S::N.

declare -A site_prefixes site_sizes site_uplinks site_seeds site_numbers=()

configure_ip() {
    ip -netns "$namespace_prefix-$1" -batch -
}

add_rules() {
    ip netns exec "$namespace_prefix-$1" nft --file -
}

run_ca() {
    "$work_directory/package/usr/bin/hmesh" ca "$1" --ca "$work_directory/ca" "${@:2}" >/dev/null
}

create_internet() {
    add_namespace internet
    configure_ip internet <<END
link add bridge up type bridge
address add 198.51.100.254/24 dev bridge
address add 2001:db8::254/64 dev bridge nodad
END
    enable_forwarding internet
    run_ca create --fleet acme
}

enable_forwarding() {
    ip netns exec "$namespace_prefix-$1" sysctl --quiet net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
}

# Adds the site $1 with $2 nodes in the network $3.0/24. Its router owns 192.0.2.(32 × S)/27 too.
add_site() {
    local site=$1 size=$2 prefix=$3 number=$((${#site_numbers[@]} + 1)) index role=node
    site_numbers[$site]=$number site_sizes[$site]=$size site_prefixes[$site]=$prefix
    site_uplinks[$site]=terrestrial
    [[ $site != vessel* ]] || site_uplinks[$site]=satellite
    [[ $site != office ]] || role=console
    add_namespace "$site"
    configure_ip internet <<END
link add $site up master bridge type veth peer name wan netns $namespace_prefix-$site
route add 192.0.2.$((32 * number))/27 via 198.51.100.$number
route add 2001:db8:$number::/64 via 2001:db8::$number
END
    [[ $prefix == 10.* ]] || configure_ip internet <<<"route add $prefix.0/24 via 198.51.100.$number"
    configure_ip "$site" <<END
link set wan up
link add lan up type bridge
address add 198.51.100.$number/24 dev wan
address add 2001:db8::$number/64 dev wan nodad
address add $prefix.1/24 dev lan
address add 2001:db8:$number::ffff/64 dev lan nodad
route add default via 198.51.100.254
route add default via 2001:db8::254
END
    enable_forwarding "$site"
    add_rules "$site" <<END
table inet router {
    chain input { type filter hook input priority filter; meta l4proto udp drop; }
    chain forward { type filter hook forward priority filter; }
    chain prerouting { type nat hook prerouting priority dstnat; }
    chain postrouting { type nat hook postrouting priority srcnat; }
}
END
    for ((index = 1; index <= size; index++)); do
        local host=$site-$index
        mkdir -p "$work_directory/$host/var/lib/hmesh"
        touch "$work_directory/$host/hosts"
        add_namespace "$host"
        configure_ip "$site" <<<"link add node-$index up master lan type veth peer name eth0 netns $namespace_prefix-$host"
        configure_ip "$host" <<END
link set lo up
link set eth0 up
address add $prefix.$((10 + index))/24 dev eth0
address add 2001:db8:$number::$index/64 dev eth0 nodad
route add default via $prefix.1
route add default via 2001:db8:$number::ffff
END
        run_ca enrol --site "$site" --uplink "${site_uplinks[$site]}" --name "$host" --role $role \
            --output "$work_directory/$host/credentials"
    done
}

# Makes the router of $1 drop new inbound flows, except those that match $2.
close_firewall() {
    add_rules "$1" <<END
add rule inet router forward iifname wan $2 accept
add rule inet router forward iifname wan ct state new drop
END
}

add_masquerading() {
    add_rules "$1" <<<"add rule inet router postrouting oifname wan masquerade random"
}

# Writes the configuration of node $2 of site $1, with the line $3 in [mesh].
write_config() {
    local site=$1 index other
    {
        echo "data_directory = 'var/lib/hmesh/data'"
        echo "credentials_directory = 'credentials'"
        echo "rules_directory = '$scripts_directory/../system/rules'"
        echo "network = { ${network_settings:-} }"
        echo "[mesh]"
        echo "${3:-}"
        for ((index = 1; index <= site_sizes[$site]; index++)); do
            [[ $site != office ]] || break
            echo "[[mesh.peers]]"
            echo "name = '$site-$index'"
            echo "address = '${site_prefixes[$site]}.$((10 + index)):7400'"
        done
        for other in "${!site_numbers[@]}"; do
            [[ $other != office ]] || continue
            echo "[[mesh.sites]]"
            echo "name = '$other'"
            echo "uplink = '${site_uplinks[$other]}'"
            echo "seeds = [${site_seeds[$other]:-}]"
        done
    } >"$work_directory/$site-$2/hmesh.toml"
}

list_hosts() {
    local site
    for site in "${!site_numbers[@]}"; do seq --format "$site-%g" "${site_sizes[$site]}"; done
}

# Starts the process of host $1, which resolves names only in its own file "hosts".
start_host() {
    local command=node
    [[ $1 != office-* ]] || command=console
    [[ -e $work_directory/$1/hmesh.toml ]] || write_config "${1%-*}" "${1##*-}"
    echo "hosts: files" >"$work_directory/$1/nsswitch.conf"
    run_on_host "$1" unshare --mount bash -ec "mount --bind hosts /etc/hosts
        mount --bind nsswitch.conf /etc/nsswitch.conf
        exec >>service.log 2>&1
        flock 1
        hmesh $command --config hmesh.toml &
        echo \$! >service.pid"
}

stop_host() {
    kill -KILL "$(cat "$work_directory/$1/service.pid")"
    flock --timeout 10 "$work_directory/$1/service.log" true
}

# Starts every host, and waits until the nodes count as connected.
start_fleet() {
    local host
    for host in $(list_hosts); do start_host "$host"; done
    sleep 10
}

restart_fleet() {
    local host
    for host in $(list_hosts); do stop_host "$host"; done
    start_fleet
}

attack_count=0

# Splits four attacks between each pair of the given hosts. All must alert within 5 s.
expect_timely_alerts() {
    local left right
    for left in "$@"; do
        shift
        for right in "$@"; do
            send_attack_halves "$left"
            send_attack_halves "$right"
            attack_count=$((attack_count + 4))
        done
    done
    sleep 5
    local alert_count
    alert_count=$(call_api office-1 "/v1/alerts?limit=1000" | jq '.alerts | length')
    ((alert_count == attack_count)) || fail_test "$alert_count of $attack_count alerts"
}

send_attack_halves() {
    jq --null-input --compact-output --arg host "$1" --argjson first "$attack_count" '
        range($first; $first + 4) as $attack | range(5) | {
        "@timestamp": "'"$event_time"'", "host.name": $host, "source.ip": "2001:db8:ff::\($attack)",
        "event.id": "\($attack)-\(.)", "event.category": "authentication", "event.outcome": "failure"}' |
        call_api "$1" /v1/events --data-binary @- | jq --exit-status '.accepted == 20' >/dev/null
}
event_time=$(date --utc +%FT%TZ)

# Waits until `hmesh status` on host $1 lists the problem $2, which a log and a metric must name too.
expect_problem() {
    local deadline=$((SECONDS + 60))
    until run_on_host "$1" hmesh status --token-file var/lib/hmesh/data/admin.token | grep -E "$2 +${3:-}" >/dev/null; do
        ((SECONDS < deadline)) || fail_test "$1 does not list the problem $2"
        sleep 1
    done
    grep --quiet "$2" "$work_directory/$1/service.log" || fail_test "the log of $1 lacks $2"
    call_api "$1" /metrics | grep "^hmesh_mesh_problem{kind=\"$2\"" >/dev/null
}
