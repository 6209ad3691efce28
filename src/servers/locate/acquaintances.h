// The sessions that have lately asked this server for the map. It keeps them on its disk, and beckons them
// once it has started at a new address, since they may have no other server left to ask.
//
// The file is only a hint, so one that is missing, old or damaged costs nothing but that help.
#pragma once

#include <map>
#include <vector>

#include "protocol/locate.pb.h"
#include "servers/common/context.h"

namespace wick::locate {

class Acquaintances {
 public:
  explicit Acquaintances(const ServerContext& context);

  // Gives the time for which the query may wait.
  Duration on_query(Address from, const proto::MapQuery& query);
  // Only the renewal of a watch tells a session that lasts from a command that has ended, so a *trial* ends
  // one early. This gives the time at which to call `put_on_trial`, or `kNever`.
  Instant next_trial(uint64_t token) const;
  // Whether to end the session's watch now. A crowd is spared once enough of it is known to last.
  bool put_on_trial(uint64_t token);
  // The longest-lived of those that watch this server itself.
  proto::Acquaintances sample() const;
  // Takes another server's sample. Servers that all move find each other through the sessions that they
  // share.
  void add(const proto::Acquaintances& sample);

 private:
  struct Known {
    proto::Acquaintance record;
    Instant expires;
    Instant watching_until = Instant::min();
    Instant first_watch = kNever;
    Duration lasted{};  // From its first watch here to its latest.
  };

  bool needs_trials();
  std::vector<const Known*> watchers() const;
  Known* note(const proto::Acquaintance& record);
  Result<void> load();
  Result<void> save(bool sync);
  void keep_saved();
  void keep_beckoning();

  const ServerContext& context_;
  std::map<uint64_t, Known> known_;  // By token.
  Instant no_trials_until_ = Instant::min();
  std::unique_ptr<DiskFile> file_;
  bool unsaved_ = false;
  bool has_new_watcher_ = false;
  Signal changed_;
  Threads threads_;
};

}  // namespace wick::locate
