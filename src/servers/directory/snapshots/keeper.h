// Copy on write: before a command changes an entry or a directory's record that a cut shows, this keeps a
// copy. Every command runs through it, so no writer can forget to, and the history need not know of cuts.
//
// A copy is filed under the newest cut, so the first copy at or after a cut is what that cut shows, unless it
// is younger than the cut. A copy of a file's entry has a reference of its own. The machine cannot tell which
// trees a directory was in, so it copies everywhere, and release.h lets go of what no snapshot needs.
#pragma once

#include <optional>

#include "servers/directory/name_group.h"

namespace wick::directory {

class Keeper final : public Transaction {
 public:
  Keeper(NameGroup& names, Transaction& transaction) : names_(names), inner_(transaction) {}

  void put(std::string_view key, std::string value) override;
  void erase(std::string_view key) override;

  // For an entry that another group may be given before it leaves here. That group could drop the file's last
  // reference meanwhile, so the copy cannot wait.
  void keep_if_moving(const stored::Step& held);
  // For a round of cuts that has just begun. The file has no new name yet, so they show it at its old one.
  void keep_moved_file(const stored::MovedFile& moved, uint64_t first_cut);

  std::optional<std::string> get(std::string_view key) override { return inner_.get(key); }
  void scan(std::string_view begin, std::string_view end, const StoreReader::Visitor& visit) override {
    inner_.scan(begin, end, visit);
  }
  uint64_t index() const override { return inner_.index(); }
  Duration time() const override { return inner_.time(); }
  void observe(const Topic& topic) override { inner_.observe(topic); }
  void forbid_reuse() override { inner_.forbid_reuse(); }
  void invalidate(Topic topic) override { inner_.invalidate(std::move(topic)); }
  int64_t wall_time() const override { return inner_.wall_time(); }
  ProtocolVersion version() const override { return inner_.version(); }

 private:
  // `value` is null for an erasure.
  void before_write(std::string_view key, std::string* value);
  const stored::CutPoint& newest();
  void keep_entry(std::string_view key);
  // False if the newest cut has a copy for that name already.
  bool file_copy(uint64_t directory, std::string_view name, stored::Entry entry, uint64_t first_cut = 0);
  void keep_directory(std::string_view key, std::string* value);

  NameGroup& names_;
  Transaction& inner_;
  std::optional<stored::CutState> state_;
};

}  // namespace wick::directory
