// Keeps each directory's own totals equal to what its entries, its history and its snapshots' copies hold.
// Every command runs through it, so no writer can forget to.
#pragma once

#include <optional>

#include "servers/directory/totals/tallies.h"

namespace wick::directory {

class Counter final : public Transaction {
 public:
  Counter(NameGroup& names, Transaction& transaction)
      : names_(names), inner_(transaction), tallies_(names, transaction) {}

  void put(std::string_view key, std::string value) override;
  void erase(std::string_view key) override;
  // One page of counting all that the group has, after an upgrade or a recovery.
  void count_page(uint64_t era);
  Tallies& tallies() { return tallies_; }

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
  using Value = std::optional<std::string_view>;

  void before_write(std::string_view key, Value value);
  bool is_counted(std::string_view key);
  proto::Totals worth_of(std::string_view key, std::string_view value);
  // A snapshot's copy of a version counts only while the history does not account for that.
  void recount_copies(std::string_view history_key, int sign);
  void note_directory(uint64_t directory, Value value);
  void erase_page(proto::CountState& state);

  NameGroup& names_;
  Transaction& inner_;
  Tallies tallies_;
  std::optional<proto::CountState> state_;
};

}  // namespace wick::directory
