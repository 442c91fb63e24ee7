# shellcheck shell=bash
# Continues the deployment guide after its step 4, and changes the interfaces of depot-6.
export PATHMESH_SOCKET=/run/pathmesh-guide/depot-6/api.sock

# wait_for_output PATTERN ARGUMENT... repeats a pathmesh command until its output matches.
wait_for_output() {
  local pattern=$1 deadline=$((SECONDS + 60))
  until pathmesh "${@:2}" | grep -E "$pattern"; do
    if ((SECONDS > deadline)); then
      echo "timeout: no line matches $pattern"
      pathmesh "${@:2}"
      return 1
    fi
    sleep 0.1
  done
}

echo "Loss of carrier makes the uplink absent, and its return restores the paths."
ip -n wan link set mpls-6 down
wait_for_output '^mpls +absent .* interface mpls is down' status
wait_for_output '^mpls > boston:mpls +failed' paths boston
ip -n wan link set mpls-6 up
wait_for_output '^mpls > boston:mpls +alive' paths boston

echo "An interface that does not exist at start-up is used when it appears, even with a new address."
kill -KILL "${gateway_pids[5]}"
wait "${gateway_pids[5]}" || true
ip -n depot-6 link delete isp
start_gateway depot-6
for address in 198.51.100.6 198.51.100.66; do
  wait_for_output '^isp +absent .* interface isp does not exist' status
  ip -n wan link add isp-6 up master isp type veth peer name isp netns depot-6
  ip -n depot-6 link set isp up
  ip -n depot-6 address add $address/24 dev isp
  wait_for_output '^isp > boston:isp +alive' paths boston
  ip -n depot-6 link delete isp
done

echo "A paused gateway reports a stall and carries traffic afterwards."
kill -STOP $!
sleep 2
kill -CONT $!
wait_for_output 'stall +the process did not run for [0-9.]+s' events
pathmesh status --wait 30s
ip netns exec depot-6 ping -c 1 -w 30 -I 10.6.0.1 10.1.0.1
