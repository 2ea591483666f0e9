"""A controller whose links run on a second thread. journal/decisions/controller-limit.md says why it lost.

controller.patch connects thread.py to the controller. To apply it:

    cp experiments/link_thread/thread.py src/spotmesh/controller/observation/link_thread.py
    git apply experiments/link_thread/controller.patch
"""
