# Adds packaged machines to the deployment guide's network. Each has its own /etc, /var/lib and /run, and a stand-in for systemctl.
export PATHMESH_SOCKET=/run/pathmesh-guide/depot-6/api.sock PATHMESH_OPERATOR_KEY=$PWD/operator.key XDG_STATE_HOME=$PWD/state

mkdir bin
cat > bin/systemctl <<'END'
#!/bin/bash
if [ -e /run/gateway.pid ]; then
  kill $(cat /run/gateway.pid)
  rm /run/gateway.pid
  flock /var/lib/pathmesh true
fi
if [ "$*" = "enable --now pathmesh" ] || [ "$*" = "restart pathmesh" ]; then
  pathmesh run >> $MACHINE/gateway.log 2>&1 &
  echo $! > /run/gateway.pid
fi
END
chmod +x bin/systemctl

# The carriers' network routes between the old ISP and the new one.
ip -n wan link add isp-b up type bridge
ip -n wan address add 198.51.100.254/24 dev isp
ip -n wan address add 203.0.113.254/24 dev isp-b
ip netns exec wan sysctl -q net.ipv4.ip_forward=1
for site in "${sites[@]}"; do ip -n $site route add default via 198.51.100.254; done

cat > sites.csv <<END
site,region,prefixes,carrier_1,capacity_1,endpoint_1,carrier_2,capacity_2,endpoint_2
depot-7,south,10.7.0.0/24,mpls,100Mbit,172.16.0.7:7470,isp,500Mbit,
depot-8,south,10.8.0.0/24,mpls,100Mbit,172.16.0.8:7470,isp,500Mbit,
END

connect_line() {
  local interface=$1 carrier=$2 address=$3
  ip -n wan link add $machine-$interface up master $carrier type veth peer name $interface netns $machine
  ip -n $machine address add $address dev $interface
  ip -n $machine link set $interface up
}

# create_machine also selects the machine of the other functions.
create_machine() {
  machine=$1
  local number=$2
  mkdir -p $machine/{etc/pathmesh,lib} /run/machines/$machine/systemd/system
  echo pathmesh:x:990:990::/:/bin/false > $machine/etc/passwd
  ip netns add $machine
  ip -n $machine link set lo up
  ip -n $machine link add lan up type bridge
  ip -n $machine address add 10.$number.0.1/24 dev lan
  connect_line eth1 mpls 172.16.0.$number/24
  connect_line eth2 isp 198.51.100.$number/24
  ip netns exec $machine sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=2
  ip netns add $machine-phone
  ip -n $machine link add phone up master lan type veth peer name eth0 netns $machine-phone
  ip -n $machine-phone address add 10.$number.0.10/24 dev eth0
  ip -n $machine-phone link set eth0 up
  ip -n $machine-phone route add default via 10.$number.0.1
}

run_on_machine() {
  ip netns exec $machine env -u PATHMESH_SOCKET -u PATHMESH_OPERATOR_KEY MACHINE=$machine PATH=$PWD/bin:$PATH bash -ec "
    mount --bind $machine/lib /var/lib
    mount --bind /run/machines/$machine /run
    mount --bind $machine/etc /etc
    $(cat)"
}

disconnect_machine() {
  run_on_machine <<< "systemctl stop pathmesh"
  for interface in eth1 eth2; do ip -n wan link delete $machine-$interface; done
}

ip netns exec dallas udp-call answer 10.3.0.1:5004 &
make_call() {
  echo "$1: $(ip netns exec $machine-phone udp-call dial 10.3.0.1:5004)"
}
