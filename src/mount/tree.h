// The parts of one mount, wired together. This is only wiring: all state belongs to one of the parts, which
// are public so that the operations in fuse/ can use them.
#pragma once

#include "client/claims/name_reserver.h"
#include "mount/behind/behind.h"
#include "mount/behind/occupied_directories.h"
#include "mount/files/core.h"
#include "mount/files/inodes.h"
#include "mount/files/open_changes.h"
#include "mount/files/overlap.h"
#include "mount/freshness/kernel_cache.h"
#include "mount/freshness/linux_pages.h"
#include "mount/fuse/connection.h"
#include "mount/fuse/entry_replies.h"
#include "mount/fuse/makers.h"
#include "mount/fuse/processes.h"
#include "mount/fuse/request.h"
#include "mount/fuse/serving_processes.h"
#include "mount/locks/locks.h"
#include "mount/mount.h"
#include "mount/outputs/declared_outputs.h"
#include "mount/outputs/dropped_outputs.h"
#include "mount/outputs/first_looks.h"
#include "mount/outputs/moved_inputs.h"
#include "mount/outputs/old_reads.h"
#include "mount/outputs/output_times.h"
#include "mount/prefetch/index_feeder.h"
#include "mount/prefetch/inputs.h"
#include "mount/prefetch/playback.h"
#include "mount/tree_sink.h"
#include "mount/waits.h"
#include "protocol/outage.h"

namespace wick::mount {

struct Tree {
  Tree(LinuxLoop& loop, const Client& user, const MountOptions& options, Connection& connection);

  LinuxLoop& loop;
  Connection& connection;
  std::string device;  // MAJOR:MINOR, unless it is a job's.
  Processes processes;
  Inodes inodes;
  Makers makers{processes, inodes};
  KernelCache kernel_cache;
  KernelTurns kernel_turns;
  LinuxPages pages{processes, kernel_cache, kernel_turns};
  Client client;
  ServingProcesses serving{client, processes};
  ClaimedDirectories claimed;
  ClaimedNames claimed_names;
  Committer committer;
  Playback playback{client};
  NameReserver reserver{client};  // For a workstation. A job claims its directories instead.
  DeclaredOutputs outputs{client, committer};
  TreeSink sink{*this};
  Core core;
  Publisher& publisher = core.publisher;
  Drafts& drafts = core.drafts;
  Retries& retries = core.retries;
  PatientReads& read = core.read;
  // Reads of bytes have their own patience, since a file whose two holders are cut off says nothing about the
  // name groups.
  PatientReads read_bytes{client};
  Overlap overlap{client, drafts.failures()};
  EntryReplies replies{client.session, inodes, kernel_cache, outputs};
  OpenChanges open_changes{loop};
  IndexFeeder index;
  Inputs inputs;
  Waits waits;
  Locks locks{*this};
  OccupiedDirectories occupied{*this, loop};
  Behind behind{*this};
  FirstLooks first_looks{*this};
  OldReads old_reads{*this};
  DroppedOutputs dropped_outputs{*this, loop};
  OutputTimes output_times{*this, loop};
  MovedInputs moved_inputs{*this};
};

}  // namespace wick::mount
