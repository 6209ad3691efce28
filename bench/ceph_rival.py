"""CephFS, on the network of rivals.py. It needs Debian's ceph-mon, ceph-osd, ceph-mds and ceph-fuse."""

import uuid
from pathlib import Path

from rivals import HOSTS, FileSystem, run, wait_until

DISK_BYTES = 16 << 30  # The files are sparse.


class CephFs(FileSystem):
    """It has two copies in BlueStore, and neither authentication nor a cipher."""

    name = "cephfs"

    def ceph(self, *words: object) -> str:
        return run("ceph", "-c", self.folder / "ceph.conf", "--connect-timeout", 60, *words)

    def configure(self, identity: uuid.UUID) -> None:
        settings = dict(
            fsid=identity, mon_host=f"v2:{HOSTS[0]}:3300", public_network="10.0.0.0/24",
            auth_cluster_required="none", auth_service_required="none", auth_client_required="none",
            run_dir=self.folder, crash_dir=self.folder, admin_socket='""', keyring="/dev/null",
            log_file=self.folder / "$name.log", mon_cluster_log_file=self.folder / "cluster.log",
            mon_data=self.folder / "$name", osd_data=self.folder / "$name", mds_data=self.folder / "$name",
            mon_data_avail_crit=1, osd_pool_default_size=2, osd_crush_chooseleaf_type=0,
            osd_pool_default_pg_autoscale_mode="off", bluestore_block_create="true",
            bluestore_block_size=DISK_BYTES, bluestore_default_buffered_write="true",
            bluestore_cache_autotune="false", bluestore_cache_size=4 << 30, client_oc_size=1 << 30)
        if self.scatters_reads:
            settings.update(client_readahead_max_bytes=0, client_readahead_max_periods=0)
        lines = [f"{key} = {value}\n" for key, value in settings.items()]
        (self.folder / "ceph.conf").write_text("".join(["[global]\n", *lines]))

    def start(self) -> None:
        self.configure(identity := uuid.uuid4())
        settings = ("-c", str(self.folder / "ceph.conf"))
        run("ceph-mon", *settings, "--mkfs", "-i", "a", "--fsid", identity, "--public-addr", HOSTS[0])
        self.spawn("ceph-mon", *settings, "-f", "-i", "a")
        for host in HOSTS:
            number = self.ceph("osd", "new", disk := uuid.uuid4()).strip()
            (self.folder / f"osd.{number}").mkdir()
            self.spawn("ceph-osd", *settings, "--mkfs", "-i", number, "--osd-uuid", str(disk)).wait()
            self.spawn("ceph-osd", *settings, "-f", "-i", number, "--public-addr", host)
        for pool, groups in ("names", 8), ("bytes", 32):
            self.ceph("osd", "pool", "create", pool, groups)
        self.ceph("fs", "new", "shared", "names", "bytes")
        (self.folder / "mds.a").mkdir()
        self.spawn("ceph-mds", *settings, "-f", "-i", "a")
        wait_until(lambda: "up:active" in self.ceph("mds", "stat"))

    def mount_command(self, point: Path) -> list[str | Path]:
        return ["ceph-fuse", "-c", self.folder / "ceph.conf", "-f", point]
