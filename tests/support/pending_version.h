// A version of a name that is saved, but not named yet because its writer may not have finished.
//
// Whoever else reads or changes the name asks this node first. If this node is silent, the servers name the
// version themselves. One that *lapses* they leave to this node, but only until the name next changes.
//
// This is what mounts of 0.4.0 do, which the servers still honour.
#pragma once

#include <functional>

#include "client/claims/claim.h"
#include "protocol/directory.pb.h"
#include "wick/names.h"

namespace wick {

// As in `NameEdit`.
struct Sequel {
  using Kind = proto::NameEdit::Sequel;

  Kind::Kind kind;
  std::string name = {};
};

// Its calls must not overlap. Destroying it withdraws the version in the background.
class PendingVersion {
 public:
  // Sends nothing yet. The target is a directory and one name. When somebody asks, `on_recall` runs on a
  // thread of its own, and blocks until the version has been published if it is finished. Otherwise that
  // asker is shown the old version. It must not destroy this object.
  PendingVersion(const Client& client, const Target& target, std::function<void()> on_recall);

  // For a holder that tells nobody of a close before the version is named. The version then lapses, since its
  // writer may not have finished.
  void leave_to_holder() { lapses_ = true; }
  // Call it at each close that may have been the last of an empty file, whose writer may not have begun. The
  // version lapses once `is_still_open` says so, which is asked now and then on a thread of its own, and may
  // block. This blocks only if that has happened since the last close.
  Result<void> note_empty_close(std::function<bool()> is_still_open);

  // Checks the options' conditions now, and takes the place of what was saved before.
  Result<File> save(const Upload& upload, const NameOptions& options);
  // Names what was last saved. If the servers have done so, or a later change has taken its place, the name
  // is left alone and the call succeeds.
  Result<Entry> publish(const NameOptions& options);
  // Names it as part of a new change: other attributes in the options, or a sequel. Gives the entries of each
  // step. If this fails, as it does once the servers have named the version, `publish` must still be called.
  Result<std::vector<Entry>> publish_with_change(const NameOptions& options,
                                                 const std::optional<Sequel>& sequel);
  // Whether its name is new, and nobody else can have used that or been shown the version.
  bool is_undisturbed() const { return saved_ && is_alone_ && client_.session.loop().now() < safe_until_; }
  bool met_no_rival() const { return met_no_rival_; }
  Result<void> withdraw();
  // Whether the entry has the bytes that were last saved.
  bool is_ours(const Entry& entry) const {
    return saved_ && entry.capability.same_object(saved_->capability);
  }

 private:
  proto::RecallReply recalled(const proto::RecallRequest& request);
  // A change that `is_new` rests on the locks that are in use now. There is at least one entry.
  Result<std::vector<Entry>> send(const NameChange& change, proto::NameEdit edit, const Bytes& bulk,
                                  bool is_new);
  proto::NameEdit naming(const NameOptions& options) const;
  void end_named(const NameOptions& options);
  Result<void> amend(bool lapses);
  Result<Entry> find_fate();

  Client client_;
  Capability directory_;
  std::string name_;
  std::function<void()> on_recall_;
  bool lapses_ = false;
  bool is_alone_ = false;  // These two are as in `Changed`.
  bool met_no_rival_ = false;
  bool outlived_close_ = false;  // The servers may have been told that it lapses for that reason.
  uint64_t number_ = 0;          // As in `ClaimTerms`.
  std::optional<Entry> saved_;
  NameOptions saved_with_;
  Instant safe_until_ = {};  // The servers do not name the version before this time or a recall.
  google::protobuf::RepeatedField<uint64_t> saved_under_;  // The locks that were in use.
  std::unique_ptr<Claim> claim_;  // From the first save until it is published or withdrawn.
  std::unique_ptr<Threads> watch_;
};

}  // namespace wick
