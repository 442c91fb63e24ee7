# Adds machines to the deployment guide's network. Each has its own /etc, /var/lib and /run, and stand-ins for apt and systemctl.
# If $package names a Debian package, dpkg installs it into an overlay of /usr, and the gateway runs from there as its unit says.
export PATHMESH_SOCKET=/run/pathmesh-guide/depot-6/api.sock PATHMESH_OPERATOR_KEY=$PWD/operator.key XDG_STATE_HOME=$PWD/state

mkdir bin
cat > bin/apt <<'END'
#!/bin/bash
if [ "$PACKAGE" ]; then
  mkdir -p /var/lib/dpkg
  exec dpkg --log /dev/null --force-depends --install "$PACKAGE" >> $MACHINE/dpkg.log 2>&1
fi
mkdir -p /etc/pathmesh
echo pathmesh:x:990:990::/:/bin/false > /etc/passwd
END
cat > bin/systemctl <<'END'
#!/bin/bash
if [ "$*" = "stop pathmesh" ]; then
  kill $(cat /run/gateway.pid)
  rm /run/gateway.pid
  flock /var/lib/pathmesh true
elif [ "$*" = "enable --now pathmesh" ] && [ ! -e /run/gateway.pid ]; then
  start=(pathmesh run)
  if [ "$PACKAGE" ]; then
    read_unit() { sed -n "s/^$1=//p" /usr/lib/systemd/system/pathmesh.service; }
    (cd /var/lib; install -d -o pathmesh -g pathmesh -m 700 $(read_unit StateDirectory) /run/$(read_unit RuntimeDirectory))
    capabilities=-all,+$(read_unit AmbientCapabilities | sed 's/CAP_//g; s/ /,+/g; s/.*/\L&/')
    start=(setpriv --reuid $(read_unit User) --regid $(read_unit Group) --clear-groups --no-new-privs
      --inh-caps $capabilities --ambient-caps $capabilities $(read_unit ExecStart))
  fi
  "${start[@]}" >> $MACHINE/gateway.log 2>&1 &
  echo $! > /run/gateway.pid
fi
END
chmod +x bin/*

csv_header=site,region,prefixes,carrier_1,capacity_1,endpoint_1,carrier_2,capacity_2,endpoint_2
cat > sites.csv <<END
$csv_header
depot-7,south,10.7.0.0/24,mpls,100Mbit,172.16.0.7:7470,isp,500Mbit,
depot-8,south,10.8.0.0/24,mpls,100Mbit,172.16.0.8:7470,isp,500Mbit,
END
cat > legacy.csv <<END
$csv_header
depot-130,south,10.130.0.0/24,mpls,100Mbit,172.16.0.130:7470,isp,500Mbit,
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
  mkdir -p $machine/{etc,lib,usr,work} /run/machines/$machine/systemd/system
  echo root:x:0:0::/root:/bin/sh > $machine/etc/passwd
  echo root:x:0: > $machine/etc/group
  ip netns add $machine
  ip -n $machine link set lo up
  connect_line eth1 mpls 172.16.0.$number/24
  connect_line eth2 isp 198.51.100.$number/24
  ip netns exec $machine sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=2
  ip netns add $machine-host
  ip -n $machine link add eth0 up type veth peer name eth0 netns $machine-host
  ip -n $machine address add 10.$number.0.1/24 dev eth0
  ip -n $machine-host address add 10.$number.0.10/24 dev eth0
  ip -n $machine-host link set eth0 up
  ip -n $machine-host route add default via 10.$number.0.1
}

run_on_machine() {
  local path=$PATH
  if [ "$package" ]; then path=/usr/sbin:/usr/bin; fi
  ip netns exec $machine env -u PATHMESH_SOCKET -u PATHMESH_OPERATOR_KEY MACHINE=$machine PACKAGE="$package" PATH=$PWD/bin:$path bash -ec "
    ${package:+mount -t overlay -o lowerdir=/usr,upperdir=$machine/usr,workdir=$machine/work overlay /usr}
    mount --bind $machine/lib /var/lib
    mount --bind /run/machines/$machine /run
    mount --bind $machine/etc /etc
    $(cat)"
}

# try_enrollment prints the exit status, and the files that the machine has afterwards.
try_enrollment() {
  local exit_status=0
  run_on_machine <<< "apt; pathmesh enroll $* --lan eth0 --uplink mpls=eth1 --uplink isp=eth2" || exit_status=$?
  echo "exit status $exit_status, files:" $(ls $machine/etc/pathmesh)
}

disconnect_machine() {
  run_on_machine <<< "systemctl stop pathmesh"
  for interface in eth1 eth2; do ip -n wan link delete $machine-$interface; done
}

set_lines() {
  for interface in eth1 eth2; do ip -n wan link set $machine-$interface $1; done
}

# ping_dallas fails unless the machine's host gets three replies.
ping_dallas() {
  ip netns exec $machine-host bash -c 'for _ in {1..30}; do ping -q -c 3 -i 0.05 -W 0.5 10.3.0.1 > /dev/null && exit; sleep 0.5; done; exit 1'
  echo "$1: dallas answers"
}

# check_guard prints how many large packets from the machine's host leave by its line eth1.
check_guard() {
  local read_sent_bytes=(ip netns exec $machine awk '$1 == "eth1:" {print $10}' /proc/net/dev)
  local initial_bytes=$("${read_sent_bytes[@]}")
  ip netns exec $machine-host ping -q -c 3 -i 0.05 -W 0.2 -s 1400 10.3.0.1 > /dev/null || true
  echo "cleartext packets: $((($("${read_sent_bytes[@]}") - initial_bytes) / 1400))"
}
