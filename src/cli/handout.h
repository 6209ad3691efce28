// A private file for a secret that the servers give out only once: a login or a ticket. A note beside it
// shows beforehand that the file can be written. It stays until the file is there, and so tells a second try
// that the account which it finds is the first try's, whose secret nobody has.
#pragma once

#include <string>
#include <string_view>

#include "cli/command.h"
#include "platform/linux/descriptor.h"

namespace wick::cli {

class Handout {
 public:
  // `purpose` names the account and its cluster.
  static Result<Handout> open(const Path& path, std::string_view purpose);
  Handout(Handout&&) = default;
  ~Handout();

  // Whether an earlier try with this purpose may have made the account.
  bool is_second_try() const { return is_second_try_; }

  // Call it before the account is asked for, and `call_off` if that surely made none.
  Result<void> begin();
  void call_off() { is_begun_ = false; }
  Result<void> finish(std::string_view contents);

 private:
  Handout(Path path, std::string text, Descriptor note)
      : path_(std::move(path)), text_(std::move(text)), note_(std::move(note)) {}

  Result<void> write_note(std::string_view text) const;

  Path path_;
  std::string text_;
  Descriptor note_;
  bool is_second_try_ = false;
  bool is_begun_ = false;
};

}  // namespace wick::cli
