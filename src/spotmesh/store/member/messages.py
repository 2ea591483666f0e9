"""What supervisors tell each other."""

import msgspec

TERMS_PER_GENERATION = 10**9
"""Generation g starts at Raft term g times this, so that (term, index) orders logs across recoveries."""
GENERATIONS_PER_RECOVERY = 10**6
"""`recover-store` starts at the next multiple of this, above the generations of the members that it lacks."""
TERMS_PER_RECOVERY = 10**4
"""A recovery starts at a multiple of this within its generation, which depends on the recovery's ID."""


def get_first_term(generation: int, recovery_id: int | None = None) -> int:
    """The term identifies the recovery also in the log of a member of ce442ee, which stores no IDs."""
    range_count = TERMS_PER_GENERATION // TERMS_PER_RECOVERY // 2
    offset = 0 if recovery_id is None else (1 + recovery_id % range_count) * TERMS_PER_RECOVERY
    return generation * TERMS_PER_GENERATION + offset


class LogPosition(msgspec.Struct, frozen=True, order=True):
    term: int
    index: int

    @property
    def generation(self) -> int:
        return self.term // TERMS_PER_GENERATION


class LogEntry(msgspec.Struct, frozen=True):
    position: LogPosition
    data: bytes


class DatabaseReport(msgspec.Struct, frozen=True):
    position: LogPosition
    """The last applied entry. etcd 3.4 records no term."""
    revision: int
    digests: dict[int, int]
    """For some revisions, a checksum of all keys and values at that revision."""
    has_wrong_checksum: bool = False
    """A value contradicts the checksum that it carries."""


class DiskReport(msgspec.Struct, frozen=True):
    generation: int
    """The highest generation that this member has promised or joined; 0 on an empty disk."""
    cluster_id: int | None = None
    position: LogPosition | None = None
    """The last log entry, committed or not; None without a usable log."""
    is_damaged: bool = False
    """The disk has a log, but no usable one, or one that ends before its database, or a database_error."""
    is_original: bool = False
    """The disk took part in the store's first start and has not voted yet, so it has no log to lose."""
    database: DatabaseReport | None = None
    database_error: str | None = None
    write_error: str | None = None
    recovery_ids: tuple[int, ...] = ()
    """A random number for each `recover-store` in the log's history, oldest first."""
    source_name: str | None = None
    """The `recover-store --source` to which generation was promised."""
    etcd_series: str = "3.5"
    start_error: str | None = None
    """Why etcd's last start failed, unless the member has voted since."""
    failure_rank: int = 0
    """0, or highest for the member that failed last as a seed."""
    log_position: LogPosition | None = None
    """The log's own end, if position is that of a database which is ahead of it."""
    is_detached: bool = False
    """data_directory has no log, unlike a directory that it named earlier in this process."""


class ClusterMember(msgspec.Struct, frozen=True):
    member_id: int
    name: str | None
    """None if the configuration has no such member, as for a placeholder."""
    is_learner: bool


class ClusterView(msgspec.Struct, frozen=True):
    """The membership as one etcd process sees it. It reflects at least applied_index."""

    cluster_id: int
    term: int
    applied_index: int
    members: tuple[ClusterMember, ...]
    recovery_ids: tuple[int, ...] = ()

    @property
    def generation(self) -> int:
        return self.term // TERMS_PER_GENERATION

    @property
    def voters(self) -> list[ClusterMember]:
        return [member for member in self.members if not member.is_learner]


class EtcdStatus(msgspec.Struct, frozen=True):
    view: ClusterView
    has_leader: bool
    is_leader: bool
    is_learner: bool
    is_gated: bool
    """The cluster refuses clients until its log is on enough disks."""
    has_space_alarm: bool = False
    database_bytes: int = 0
    used_database_bytes: int = 0


class Invitation(msgspec.Struct, frozen=True):
    """A new learner ID. Only the member whose report has this incarnation may use it, and so only once."""

    incarnation: str
    member_id: int
    view: ClusterView


class Report(msgspec.Struct, frozen=True):
    incarnation: str
    """Random; replaced whenever the supervisor starts or its etcd stops."""
    disk: DiskReport | None = None
    """Present only while etcd is stopped. Its log and database do not change within an incarnation."""
    member_id: int | None = None
    """The ID under which etcd runs."""
    status: EtcdStatus | None = None
    """None while etcd does not answer."""
    is_caught_up: bool = False
    """The log under member_id has every entry that was committed before the member's invitation."""
    invitation: Invitation | None = None
    progress: int = 0
    """Changes while a learner receives entries or a database."""
    failed_generation: int = 0
    """The last generation that this supervisor failed to seed."""
    member_addresses: dict[str, str] = {}
    """Each supervisor_address in this supervisor's configuration."""
    loading_bytes: int = 0
    """The database's size from the catch-up until etcd first answers. Loading it can delay an election."""
    is_stalled: bool = False
    """etcd reports a leader, but keeps failing linearizable reads."""
    is_starting: bool = False
    """etcd has not answered since its start. After a snapshot it votes for seconds before it first does."""

    @property
    def is_leader(self) -> bool:
        return self.status is not None and self.status.is_leader

    @property
    def is_accessing_disk(self) -> bool:
        """Whether the supervisor waits for a killed etcd to exit, or reads or prepares its data_directory."""
        return self.disk is None and self.member_id is None


class Proposal(msgspec.Struct, frozen=True):
    """Applies only if the receiver has stayed stopped since it reported this incarnation."""

    incarnation: str
    generation: int
    is_first_start: bool = False
    source_name: str | None = None
