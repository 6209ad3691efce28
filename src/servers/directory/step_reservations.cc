// The reservations of format 2, whose commands must still replay. Claims have taken their place.
#include "servers/directory/keys.h"
#include "servers/directory/steps.h"

namespace wick::directory {
namespace {

using stored::Step;

// In log time.
constexpr Duration kReservationLease = 6s;
constexpr Duration kWholeDirectoryLease = 900ms;

}  // namespace

void Steps::reserve(const Step& step, Subject& subject) {
  if (step.name().empty()) return reserve_whole(step, subject.directory);
  const uint64_t token = step.reserve().token();
  const bool held = subject.reservation && subject.reservation->token() == token;
  const bool takes =
      step.reserve().action() == Step::Reserve::TAKE ||
      (step.reserve().action() == Step::Reserve::TAKE_IF_FREE && check_name_is_free(step, subject, token));
  if (!takes && !held) return;
  if (step.reserve().action() == Step::Reserve::RELEASE) return end_reservation(step, subject);
  if (!subject.reservation) subject.directory.set_reservations(subject.directory.reservations() + 1);
  stored::Reservation reservation;
  reservation.set_token(token);
  reservation.set_expires((transaction_.time() + kReservationLease).count());
  transaction_.put(key::reservation(step.object(), step.name()), reservation.SerializeAsString());
}

void Steps::reserve_whole(const Step& step, stored::Directory& directory) {
  if (step.reserve().action() != Step::Reserve::RELEASE) {
    directory.mutable_reserved_whole()->set_token(step.reserve().token());
    directory.mutable_reserved_whole()->set_expires((transaction_.time() + kWholeDirectoryLease).count());
  } else if (directory.reserved_whole().token() == step.reserve().token()) {
    directory.clear_reserved_whole();
    names_.released();
  }
}

void Steps::end_reservation(const Step& step, Subject& subject) {
  if (!subject.reservation) return;
  transaction_.erase(key::reservation(step.object(), step.name()));
  subject.directory.set_reservations(subject.directory.reservations() - 1);
}

}  // namespace wick::directory
