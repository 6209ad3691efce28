// Connects the core to a mount's declared outputs, its commits behind the job and its shared index.
#pragma once

#include "mount/files/sink.h"

namespace wick::mount {

struct Tree;

class TreeSink final : public Sink {
 public:
  explicit TreeSink(Tree& tree) : tree_(tree) {}

  bool covers(const Place& place) const override;
  bool holds(const Place& place) const override;
  bool is_log(const Place& place) const override;
  bool hides(const Inode& directory, const std::string& name) const override;
  void will_change(Inode& file) override;
  bool is_behind() const override { return is_behind_; }
  bool covers_close(const Inode& file) override;
  bool prepare_lookup(const Place& place) override;
  bool queue(Inode& file) override;
  void begin_upload(Inode& file) override;
  void cancel_upload(Inode& file) override;
  bool has_only_claimed_changes() override;
  void wait_for_room() override;
  void wait_for_sent(const Inode& directory, const std::string& name) override;
  void flush() override;

  // Makes `is_behind` true.
  void isolate();

 private:
  Tree& tree_;
  bool is_behind_ = false;
};

}  // namespace wick::mount
