"""Any one certificate of a node's key determines the serials of all its others."""

from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.reissue import reissue_certificates
from lomara.deployment.serial_blocks import SERIAL_BLOCK_SIZE, list_block_serials
from lomara.security.credentials import Credentials


def test_reissues_and_replacements_use_each_serial_of_the_block_before_any_repeats(tmp_path):
    directory = create_cluster(tmp_path, plan_nodes(1))
    credentials = Credentials(directory.get_node_directory("node0"))
    first_serial, serials = credentials.load_identity().serial, []

    for index in range(2 * SERIAL_BLOCK_SIZE):
        if index % 3:
            reissue_certificates(directory, [credentials.directory])
        else:
            directory.create_node_directory("node0")
        serials.append(credentials.load_identity().serial)

    assert serials == 2 * list_block_serials(first_serial)
    assert len(set(serials)) == SERIAL_BLOCK_SIZE


def test_two_reissues_of_one_certificate_have_different_serials(tmp_path):
    directory = create_cluster(tmp_path, plan_nodes(1))
    path = Credentials(directory.get_node_directory("node0")).certificate_path
    original = path.read_bytes()

    for _ in range(2):
        path.write_bytes(original)
        reissue_certificates(directory, [path])

    assert len(set(directory.list_node_serials("node0"))) == 3
