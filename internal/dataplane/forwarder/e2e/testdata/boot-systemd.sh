#!/bin/sh
# Boots systemd as the first process of new namespaces, with the current directory as /run/host and its
# subdirectories as /etc, /var/lib and additions to /usr. It knows no unit of this machine, and cannot write to its files.
set -eu
mkdir -p state work run units
for target in sysinit basic multi-user shutdown; do
	printf '[Unit]\nDefaultDependencies=no\n' >units/$target.target
done
mkdir -p etc/systemd/system/service.d
printf '[Service]\nStandardOutput=append:/run/host/services.log\n' >etc/systemd/system/service.d/log.conf
cp -r usr/lib/systemd/system/. units
echo 0123456789abcdef0123456789abcdef >etc/machine-id
ln -s /usr/lib/os-release etc/os-release
cp -r /etc/alternatives etc

mount -t overlay -o lowerdir=/usr,upperdir=usr,workdir=work overlay /usr
mount --bind units /usr/lib/systemd/system
mount --bind state /var/lib
mount -t tmpfs tmpfs /run
mkdir -p /run/host /run/dev
mount --bind . /run/host
mount -t tmpfs -o mode=755 tmpfs /run/dev
(cd /dev && cp -a --parents null zero random urandom net/tun /run/dev)
chmod 666 /run/dev/net/tun # as udev does
mount --move /run/dev /dev
mount --bind etc /etc
for directory in /tmp /var/tmp /var/log; do mount -t tmpfs tmpfs $directory; done
mount -t proc proc /proc
mount --bind /proc/sys /proc/sys
mount --bind /proc/sys/net /proc/sys/net
mount -o remount,bind,ro /proc/sys
mount -t sysfs -o ro sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -o remount,bind,ro /
cd /
touch /run/host/console.log /dev/console
mount --bind /run/host/console.log /dev/console
exec env -i container=pathmesh-test SYSTEMD_GENERATOR_PATH=/nonexistent SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/nonexistent \
	SYSTEMD_UNIT_PATH=/etc/systemd/system:/usr/lib/systemd/system /lib/systemd/systemd --unit multi-user.target --log-target console
