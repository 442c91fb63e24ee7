# shellcheck shell=bash
# Continues the deployment guide after its step 4, and changes the settings of running gateways.
export PATHMESH_SOCKET=/run/pathmesh-guide/depot-6/api.sock PATHMESH_OPERATOR_KEY=$PWD/operator.key

# wait_until COMMAND... repeats a command until it succeeds.
wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    if ((SECONDS > deadline)); then
      echo "timeout: $*"
      return 1
    fi
    sleep 0.1
  done
}
prints() { "${@:2}" | grep -Eq "$1"; }
ping_boston() { ip netns exec "$1" ping -q -c 1 -W 1 -I "$2" "${@:3}" 10.1.0.1 > /dev/null; }
reload_depot() {
  local count=$(($(grep -c 'settings reloaded' depot-6/gateway.log || true) + 1))
  sed -i "$1" depot-6/gateway.yaml
  kill -HUP "${gateway_pids[5]}"
  wait_until prints "^$count$" grep -c 'settings reloaded' depot-6/gateway.log
}

echo "One edit changes the MTU and the outer DSCP of every gateway."
ip netns exec boston nft 'add table ip test; add chain ip test input { type filter hook input priority 0; }
  add rule ip test input udp dport 7470 udp length > 1380 ip dscp af21 counter'
wait_until ping_boston depot-6 10.6.0.1
wait_until pathmesh settings set forwarder.mtu=1400 forwarder.dscp=mpls=af21,isp=af21
for site in "${sites[@]}"; do wait_until prints 'mtu 1400' ip -n $site link show pathmesh0; done
sends_marked_packet() { ping_boston depot-6 10.6.0.1 -M 'do' -s 1372 && prints 'packets [1-9]' ip netns exec boston nft list table ip test; }
wait_until sends_marked_packet

echo "A reload makes an interface a LAN, and another reload ends that."
ip netns add host
ip -n depot-6 link add annex up type veth peer name eth0 netns host
ip -n depot-6 address add 10.6.0.129/25 dev annex
ip -n host link set eth0 up
ip -n host address add 10.6.0.130/25 dev eth0
ip -n host route add default via 10.6.0.129
if ping_boston host 10.6.0.130; then false; fi
reload_depot 's/{interface: lan}/&, {interface: annex}/'
wait_until ping_boston host 10.6.0.130
reload_depot 's/, {interface: annex}//'
if ping_boston host 10.6.0.130; then false; fi

echo "After two cables are exchanged, a reload exchanges the uplinks' interfaces."
for rename in 'mpls spare' 'isp mpls' 'spare isp'; do
  read -r name new_name <<< "$rename"
  ip -n depot-6 link set "$name" down name "$new_name"
  ip -n depot-6 link set "$new_name" up
done
reload_depot 's/mpls, interface: mpls/mpls, interface: isp/; s/isp, interface: isp/isp, interface: mpls/'
wait_until prints '^mpls +up .* isp ' pathmesh status
wait_until prints '^isp +up .* mpls ' pathmesh status
wait_until ping_boston depot-6 10.6.0.1
kill -0 "${gateway_pids[@]}"
