// A private file for an account's secret: a login or a ticket. A note beside it
// shows beforehand that the file can be written. It stays until the file is there, and so tells a second try
// that the account which it finds may be the first try's, so that it asks for the same secret again.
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

  // Call it before the account is asked for, and `note_failure` if that fails.
  Result<void> begin();
  void note_failure(const Error& error);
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
