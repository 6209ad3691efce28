// The leader's record of who may be caching what. A change is shown to nobody until every holder has
// dropped it or has lost its lease.
//
// It lives only in the leader's memory. A holder whose lease has run out keeps its record for a while, and
// collects notices without being waited for, so that it can catch up in one call.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/frozen.h"
#include "protocol/lease.pb.h"
#include "replica/group.h"
#include "replica/leases/lease_holder.h"
#include "replica/leases/recent_changes.h"

namespace wick {

class LeaseTable {
 public:
  explicit LeaseTable(Loop& loop);

  // The group calls these as this server starts and stops leading. No earlier leader's cache lease counts
  // from after `predecessor_ended`.
  void start_leading(Instant predecessor_ended);
  void stop_leading();
  // A majority has answered what this leader sent at that time. Leases count from then.
  void set_confirmed(Instant sent) { confirmed_ = sent; }
  // For a leader that has stopped granting and hands over: the `predecessor_ended` that its successor may
  // use, which is long ago if no lease is running.
  Instant last_grant() const;
  // Ahead of a hand-over. While it is off nobody gets or renews a lease, so all soon run out.
  void set_granting(bool granting) { granting_ = granting; }

  // The group calls this as the leader applies each entry that invalidates something, before any read can
  // see the entry. Never blocks. `changer` is not told of topics that have a name.
  void changed(uint64_t index, std::span<const Topic> topics, uint64_t changer);

  // For a name that is about to be committed. Its holders are told now, so that they drop it during the
  // commit, and `changed` tells again only those that may have fetched it since. Keep the result until then.
  std::shared_ptr<void> forewarn(uint64_t directory, std::string_view name, uint64_t changer);
  // The same for a change to a whole object.
  std::shared_ptr<void> forewarn(const Topic& object);

  // Blocks until no cache can hold a version of these topics older than the one at `index`. False if
  // leadership ends first. The group calls it before it returns from `read` and `commit`.
  bool settle(uint64_t index, std::span<const Topic> topics);
  // The same for every topic: for a stored reply, whose topics are no longer known.
  bool settle_all(uint64_t index);
  // Whether `settle` might have to wait for any holder.
  bool has_unsettled_changes() {
    prune();
    return !unsettled_.empty();
  }

  // The rest is for services. Within a `Group::read`, `grant` gives a lease and the `cover_` calls say what
  // it is for; do not block between them. Null if no lease was asked for, or if there are too many holders.
  LeaseHolder* grant(const proto::LeaseRequest& request, proto::Grant& out);
  // Permission for the object.
  static void cover_object(LeaseHolder& holder, uint64_t object) {
    holder.objects.add(object);
    if (is_frozen(object) && !is_shelf(object)) holder.frozen.emplace(slot_of(object), object);
    ++holder.covers_of(object);
  }
  // One name, until it next changes; with no name, all of the directory's names.
  void cover_names(LeaseHolder& holder, const Topic& topic);
  // Those of the directory's entries that have no later version than this, each until it next changes. New
  // names cause no notices, so this suits a directory that is being filled.
  void cover_entries(LeaseHolder& holder, uint64_t directory, uint64_t version);

  // A cover of the name `kDirectoryTime` is a mirror's. It lasts until anything in the directory next
  // changes.
  bool has_room_for_mirror(uint64_t directory);
  // Blocks briefly while a change of which the holder's mirror was forewarned is being committed. A mirror
  // that caught up before that would at once be outdated again, and the change would have to wait for it.
  void wait_for_foretold_change(const proto::LeaseRequest& request);
  RecentChanges& recent_changes() { return recent_changes_; }

  // Whether the directory changes so often that leasing it whole would cost more calls than it saves.
  bool too_hot(uint64_t directory) const;
  // How many holders have the directory cached whole.
  size_t count_holders_of(uint64_t directory) const {
    return others_covering(big_endian(directory), 0).size();
  }
  // Rises whenever any object as a whole changes.
  uint64_t object_changes() const { return object_changes_; }
  // Rises whenever this server stops leading.
  uint64_t reign() const { return reign_; }

  bool knows(const proto::LeaseRequest& request) const;
  // Blocks until the holder has notices to apply or its lease has run out.
  proto::Grant await(const proto::LeaseRequest& request);
  void give_up(const proto::LeaseRequest& request);

 private:
  struct Heat {
    uint64_t directory = 0;
    uint64_t changer = 0;
    Instant cool_at = Instant::min();
  };

  struct Warning {
    struct Told {
      std::shared_ptr<LeaseHolder> holder;
      uint64_t notice;
      uint64_t covers;
    };
    Topic topic;
    std::vector<Told> told;
  };

  std::shared_ptr<LeaseHolder> find(const proto::LeaseRequest& request) const;
  void make_room();
  void forget(std::shared_ptr<LeaseHolder> holder);
  void erase_departed();
  LeaseHolder::Cover& cover(LeaseHolder& holder, std::string key);
  // No name has a slash, so this is no name's key.
  static std::string entries_key(uint64_t directory) { return big_endian(directory) + '/'; }
  void entry_changed(uint64_t index, const Topic& topic, uint64_t changer);
  void uncover(LeaseHolder& holder, const std::string& key);
  void name_changed(uint64_t index, const Topic& topic, uint64_t changer);
  void object_changed(uint64_t index, const Topic& topic);
  void slot_ended(uint64_t index, uint16_t slot);
  std::vector<LeaseHolder*> others_covering(const std::string& key, uint64_t changer) const;
  std::vector<LeaseHolder*> holders_with(uint64_t object) const;
  std::shared_ptr<void> warn_all(const Topic& topic, const std::vector<LeaseHolder*>& holders);
  uint64_t warn(LeaseHolder& holder, const Topic& topic);
  void wait_for_warning(uint64_t index, LeaseHolder& holder, uint64_t number);
  void rely_on_warnings(uint64_t index, const Topic& topic, std::vector<LeaseHolder*>& holders);
  std::vector<LeaseHolder*> mirrors_of(uint64_t directory, uint64_t changer);
  std::shared_ptr<void> forewarn_mirrors(uint64_t directory, uint64_t changer,
                                         std::shared_ptr<void> other_warnings);
  // False if there are none.
  bool tell_mirrors(uint64_t index, uint64_t directory, uint64_t changer);
  const std::shared_ptr<UnsettledChange>& change_at(uint64_t index);
  void add_heat(uint64_t directory, uint64_t changer, bool notifies);
  void notify(uint64_t index, const Topic& topic, const std::vector<LeaseHolder*>& holders);
  void prune();
  template <typename Matches>
  bool wait_for_changes(uint64_t index, Matches matches);

  Loop& loop_;
  int64_t& notices_sent_;
  int64_t& leases_waited_out_;
  bool leading_ = false;
  bool granting_ = true;
  uint64_t reign_ = 0;
  Instant predecessor_leases_end_ = Instant::min();
  Instant confirmed_;
  Instant last_grant_ = Instant::min();  // When the latest lease counts from.
  Instant last_sweep_ = Instant::min();
  uint64_t object_changes_ = 0;
  std::map<uint64_t, std::shared_ptr<LeaseHolder>> holders_;
  std::unordered_map<std::string, std::vector<LeaseHolder*>> covered_;
  size_t covers_ = 0;  // Of all holders together.
  std::deque<std::shared_ptr<LeaseHolder>> departed_;
  std::deque<std::shared_ptr<UnsettledChange>> unsettled_;
  std::list<Warning> warnings_;
  std::vector<Heat> heat_;  // By hash of the directory; a collision only forgets some heat.
  RecentChanges recent_changes_;
  Signal change_made_{loop_};
  Signal reign_ended_;
  Threads eraser_{loop_};
};

}  // namespace wick
