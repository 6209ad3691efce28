// A sealed tree is built under a name of its own and then renamed, so that nobody sees half of it under the
// real name, and so that nothing is sealed but what its builder has made. The builder holds a reservation
// meanwhile, by which the next one in that directory knows the copies of the dead, and removes them.
#pragma once

#include "wick/names.h"

namespace wick {

bool is_scaffold_name(std::string_view name);
// Such a copy is no part of the tree that it stands in, so whatever copies that tree leaves it out.
inline bool is_scaffold(const Entry& entry) { return entry.home && is_scaffold_name(entry.name); }

class Scaffold {
 public:
  Scaffold(const Client& client, const Capability& parent, std::string final_name);

  // Where the tree is until it is finished. Its subdirectories must be made `with_parent`.
  const Target& place() const { return place_; }

  // Removes the copies that dead builders have left in the parent. It asks after each copy there, and fails
  // only in an outage.
  Result<void> clear_ground();
  Result<Entry> make(std::optional<uint32_t> mode);
  // Gives the tree, which has been sealed, its name. `exists` if that has been taken meanwhile.
  Result<Entry> finish();
  // Removes whatever there is of the tree after an error, and gives the error that is true afterwards.
  Error abandon(Error error);
  // Whether `abandon` found that somebody else had removed the tree, which may have caused the error.
  bool was_swept() const { return stage_ == Stage::swept; }

 private:
  enum class Stage : uint8_t { absent, may_exist, exists, may_be_named, swept };

  Result<void> remove();
  Result<void> remove_copies_of_the_dead();

  Names names_;
  Target place_;
  std::string final_name_;
  std::unique_ptr<Reservation> sign_of_life_;
  Stage stage_ = Stage::absent;
};

}  // namespace wick
